//! `embedder ROLE KEY ROSTER LISTEN ARGUMENT`: takes one command a line, and answers each with a line of JSON.
//!
//! It uses only the libraries' public calls, and judges nothing. See ../embedded.py.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{env, fs, io};

use rhizome_messages::{Config, Messenger, Peer};
use rhizome_transport::{
    Admission, Archive, Block, BlockName, Header, Identity, Roster, Transport, TransportConfig,
};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

struct Files(PathBuf);

impl Archive for Files {
    fn load(&self, name: BlockName) -> Option<Block> {
        let read = |kind| fs::read(self.0.join(format!("{}.{kind}", name.hash))).ok();
        Block::from_parts(&read("proof")?, read("bytes")?.into())
    }
}

fn read_roster(path: &str) -> Result<Roster> {
    Ok(Roster::parse(&fs::read_to_string(path)?)?)
}

async fn transport(config: TransportConfig, archive: PathBuf) -> Result<()> {
    let (transport, _events) = Transport::start(config)?;
    for line in io::stdin().lines() {
        match Vec::from_iter(line?.split(' '))[..] {
            [how @ ("publish" | "rival"), height, file] => {
                let (height, bytes) = (height.parse::<u64>()?, fs::read(file)?);
                let name = match how {
                    "publish" => transport.publish(height, "", bytes).await,
                    _ => transport.publish_rival(height, "", bytes).await,
                };
                println!("{:?}", name.map_or_else(|it| it.to_string(), |it| it.hash.to_string()));
            }
            ["fetch", height, hash] => {
                let name = BlockName { height: height.parse::<u64>()?.into(), hash: hash.parse()? };
                match transport.fetch(name).await {
                    Ok(block) => {
                        fs::write(archive.join(format!("{hash}.bytes")), block.bytes())?;
                        fs::write(archive.join(format!("{hash}.proof")), block.proof())?;
                        println!("\"found\"");
                    }
                    Err(error) => println!("\"{error:?}\""),
                }
            }
            ["position", height] => {
                transport.set_position(height.parse::<u64>()?);
                println!("null");
            }
            ["cut-offs"] => println!("{}", transport.peers().await?.cut_off.len()),
            _ => return Err("no such command".into()),
        }
    }
    Ok(())
}

async fn messenger(listen: &str, config: Config, roster: &Roster) -> Result<()> {
    let (messenger, mut inbox) = Messenger::bind(listen.parse()?, config).await?;
    let (got, mut peer) = (Arc::new(Mutex::new(Vec::new())), [0; 32]);
    let into = Arc::clone(&got);
    tokio::spawn(async move {
        while let Some(message) = inbox.recv().await {
            let number = u32::from_le_bytes(message.bytes[..4].try_into().expect("four bytes"));
            into.lock().expect("no panic").push(number);
        }
    });
    for line in io::stdin().lines() {
        match Vec::from_iter(line?.split(' '))[..] {
            ["peer", index, address] => {
                let id = roster.ids().nth(index.parse()?).ok_or("no such member")?;
                peer = roster.member(id).link_key;
                let addresses = address.parse::<std::net::SocketAddr>()?.into();
                messenger.set_peers(&[Peer { link_key: peer, addresses }]);
                println!("null");
            }
            ["send", bursts, each, pause_ms, size] => {
                let (each, mut taken) = (each.parse::<u32>()?, Vec::new());
                let mut message = vec![0; size.parse()?];
                for burst in 0..bursts.parse()? {
                    for number in burst * each..(burst + 1) * each {
                        message[..4].copy_from_slice(&number.to_le_bytes());
                        taken.extend(messenger.send(&peer, &message).ok().map(|()| number));
                    }
                    tokio::time::sleep(Duration::from_millis(pause_ms.parse()?)).await;
                }
                println!("{taken:?}");
            }
            ["got"] => println!("{:?}", std::mem::take(&mut *got.lock().expect("no panic"))),
            _ => return Err("no such command".into()),
        }
    }
    Ok(())
}

/// A newcomer, who is listed last, copies one thing of the second member. Prints who is dropped.
fn sift(roster: &Roster) {
    let members = Vec::from_iter(roster.ids().map(|id| roster.member(id).clone()));
    let dropped = ["nothing", "key", "link key", "address", "no generators"].map(|copies| {
        let mut list = members.clone();
        let (victim, newcomer) = (members[1].clone(), list.last_mut().expect("members"));
        match copies {
            "key" => newcomer.key = victim.key,
            "link key" => newcomer.link_key = victim.link_key,
            "address" => newcomer.address = victim.address,
            "no generators" => newcomer.producer = true,
            _ => {}
        }
        let dropped = Roster::sift(&mut list, roster.mtu(), None, [0; 32]);
        Vec::from_iter(dropped.into_iter().map(|(index, _)| index))
    });
    println!("{dropped:?}");
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let [role, key, roster, listen, argument] = &Vec::from_iter(env::args().skip(1))[..] else {
        return Err("usage: embedder ROLE KEY ROSTER LISTEN ARGUMENT".into());
    };
    let (identity, roster) = (Identity::parse(&fs::read_to_string(key)?)?, read_roster(roster)?);
    match role.as_str() {
        "sift" => sift(&roster),
        "messenger" => {
            let config = Config {
                link_secret: identity.link_secret(),
                network_id: roster.network_id(),
                messages_per_second: argument.parse()?,
            };
            messenger(listen, config, &roster).await?;
        }
        _ => {
            let mut config = TransportConfig::new(identity, roster);
            config.listen = Some(listen.parse()?);
            config.archive = Some(Arc::new(Files(argument.into())));
            if role == "refuser" {
                config.judge = Some(Arc::new(|_: &Header| Admission::Ignore));
            }
            transport(config, argument.into()).await?;
        }
    }
    Ok(())
}
