#!/bin/bash
# guide.sh BINARY [PACKAGE]: plays the commands of docs/operating.md as they are written there, and the alerts and the dashboard against live nodes.
# It needs root, curl, prometheus and promtool. It works in its own namespaces, and installs only into an overlay that ends with it.
# It leaves out what would change the machine: sysctl, systemctl and docker. The unit's own commands are run by hand, as its user.
[ -n "$GUIDE_INSIDE" ] || GUIDE_INSIDE=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
REPOSITORY=$(realpath "$(dirname "$0")/..") PACKAGE=${2:+$(realpath "$2")} WORK=$(mktemp -d) BROKE=0
ip link set lo up; mount -t tmpfs guide "$WORK"; mkdir -p "$WORK/bin"; cp "$1" "$WORK/bin/rhizome"; cd "$WORK"; export TMPDIR=$WORK
trap 'cd /; umount -l "$WORK"; rmdir "$WORK"' EXIT
step() { if "${@:2}" > "$WORK/said" 2>&1; then echo "$1: held"; else echo "$1: BROKE"; tail "$WORK/said"; BROKE=1; fi; }
written() { awk -v word="$1" '/^```/ { if (index(text, word)) printf "%s", text; text = ""; inside = !inside; next } inside { text = text $0 "\n" }' "$REPOSITORY/docs/operating.md"; }
play() { local line; while read -r line; do eval "$line" < /dev/null || return; done; }

queries() {
    python3 - "$REPOSITORY/deploy/grafana.json" <<'END'
import json, re, sys, urllib.parse, urllib.request
ask = lambda path, **query: json.load(urllib.request.urlopen(f"http://127.0.0.1:9090/api/v1/{path}?{urllib.parse.urlencode(query)}"))["data"]
panels = [json.loads(text) for text in re.findall(r'"expr":\s*("(?:[^"\\]|\\.)*")', open(sys.argv[1]).read())]
panels = [re.sub(r"\$\{?\w+\}?", ".*", re.sub(r"\$__\w+", "1m", panel)) for panel in panels]
rules = [rule for group in ask("rules")["groups"] for rule in group["rules"]]
known = {*ask("label/__name__/values"), *ask("metadata"), *(f"{name}_total" for name in ask("metadata"))}
unknown = set(re.findall(r"\brhizome_\w+", " ".join(panels + [rule["query"] for rule in rules]))) - known
empty = [panel for panel in panels if not ask("query", query=panel)["result"]]
raised = [rule["name"] for rule in rules if rule["alerts"]]
print(f"{len(panels)} queries, {len(rules)} rules; raised: {raised}; unknown metrics: {unknown}; without data: {empty}")
sys.exit(bool(unknown) or any(rule["health"] != "ok" for rule in rules) or "RhizomeDown" not in raised)
END
}

PATH=$WORK/bin:$PATH
step start play < <(written 'rhizome init --dir net')
step publish play < <(written 'cmp block copy')
cat > prometheus.yml <<END
global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: [$REPOSITORY/deploy/alerts.yml]
scrape_configs: [{job_name: rhizome, static_configs: [{targets: ["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"]}]}]
END
prometheus --config.file prometheus.yml --storage.tsdb.path series 2> prometheus.log &
for height in {2..16}; do curl -fs -o /dev/null -H "Authorization: Bearer $(cat net/node-0/data/api-token)" -T block http://127.0.0.1:7400/v1/blocks/$height; sleep 1; done
step explain rhizome explain 16 --config net/node-3/rhizome.toml
step completions rhizome completions bash
kill "${nodes[3]}"; unset 'nodes[3]'; sleep 8
step dashboard queries; cat "$WORK/said"
step stop play < <(written 'kill "${nodes')
step alerts promtool test rules "$REPOSITORY/deploy/alerts-test.yml"

PATH=${PATH#*:} ROOT=$WORK/root
mkdir -p "$ROOT" "$WORK"/{upper,work}; mount -t overlay root -o "lowerdir=/,upperdir=$WORK/upper,workdir=$WORK/work" "$ROOT" || exit
mount --rbind /dev "$ROOT/dev"; mount -t proc proc "$ROOT/proc"; mount -t tmpfs run "$ROOT/run"
inside() { chroot "$ROOT" bash -ec "cd /run; sudo() { \"\$@\"; }; $1"; }
if [ -n "$PACKAGE" ]; then
    cp "$PACKAGE" "$ROOT/run/rhizome.deb"; step package inside 'dpkg -i rhizome.deb; id rhizome; ls /usr/share/rhizome/{alerts.yml,grafana.json,raise-buffers.sh}'
    step keys inside "$(written 'rhizome keygen --out /etc' | grep -v 'Not with the package')"
else
    mkdir -p "$ROOT/run/target/release"; cp "$WORK/bin/rhizome" "$ROOT/run/target/release/"; cp "$REPOSITORY/deploy/rhizome.service" "$ROOT/etc/systemd/system/"
    step keys inside "$(written 'rhizome keygen --out /etc')"
fi
ip address add 192.0.2.1/32 dev lo
inside 'rhizome keygen --out other.key --address 192.0.2.2:7400 --producer > other.toml' 2> /dev/null
{ written 'network = "our-chain"' | sed '/^\[\[member/,$d'; cat "$ROOT"/run/{entry,other}.toml; } > "$ROOT/etc/rhizome/roster.toml"
written 'data_dir = "/var/lib/rhizome"' > "$ROOT/etc/rhizome/rhizome.toml"
step check inside "$(written 'rhizome config check' | grep 'config check')"
step unit inside 'systemd-analyze verify rhizome.service'
unit() { sed -n "s/^$1=//p" "$REPOSITORY/deploy/rhizome.service" | head -1; }
step service inside "install -d -o rhizome -m 700 /var/lib/rhizome; as='setpriv --reuid rhizome --regid rhizome --clear-groups'
    \$as $(unit ExecStart) & sleep 3; \$as $(unit ExecReload); kill -HUP \$!; sleep 1; rhizome reload; curl -fs http://127.0.0.1:7400/livez; kill \$!; wait \$!"
[ -z "$PACKAGE" ] || step purge inside 'dpkg --purge rhizome; test ! -e /usr/bin/rhizome'
exit $BROKE
