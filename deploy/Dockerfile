# From the repository's root: docker build -f deploy/Dockerfile -t rhizome .
# docs/operating.md says how to run it, and how far this recipe has been tried.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p rhizome-cli --no-default-features

FROM debian:bookworm-slim
RUN useradd --system --uid 7400 rhizome && install -d -o rhizome -m 700 /var/lib/rhizome
COPY --from=build /source/target/release/rhizome /usr/local/bin/
USER rhizome
ENV RHIZOME_CONFIG=/etc/rhizome/rhizome.toml RHIZOME_DATA_DIR=/var/lib/rhizome
VOLUME /var/lib/rhizome
EXPOSE 7400/udp
ENTRYPOINT ["rhizome"]
CMD ["run"]
