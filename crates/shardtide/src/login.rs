//! `login` and `logout`, and the file that keeps the token between commands.

use std::{
    fs,
    io::{self, ErrorKind::NotFound, Write},
    net::Ipv4Addr,
    path::PathBuf,
};

use anyhow::{Context, Result, bail};
use protocol::sign_on::{BeginSignIn, BegunSignIn, Proof, SignedIn};
use reqwest::Url;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};

use crate::{
    api::{Api, Connection},
    output::{Output, printable},
    process, text,
    tokens::describe,
};

/// The issuer has to know this address.
const PORT: u16 = 7409;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign in through the cluster's issuer. Other commands then need no token, for some hours
    Login {
        /// Trade this ID token, and use no browser
        #[arg(long, value_name = "FILE")]
        id_token_file: Option<PathBuf>,
        /// The browser comes back to http://127.0.0.1:PORT/, which the issuer must know
        #[arg(long, default_value_t = PORT)]
        port: u16,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Delete the token that `login` has saved
    Logout {
        #[command(flatten)]
        cluster: Connection,
    },
}

/// It goes by the whole list, so that no other gateway is ever sent the token.
fn path_for(endpoints: &[Url]) -> PathBuf {
    let mut endpoints = Vec::from_iter(endpoints.iter().map(Url::as_str));
    endpoints.sort();
    let name = blake3::hash(endpoints.join(" ").as_bytes()).to_hex();
    process::state_home().join(format!("shardtide/login-{}", &name[..32]))
}

pub fn saved_token(endpoints: &[Url]) -> Option<String> {
    fs::read_to_string(path_for(endpoints)).ok()
}

fn save(path: PathBuf, token: &str) -> io::Result<()> {
    let folder = path.parent().expect("it is in one");
    fs::create_dir_all(folder)?;
    // Only its owner can read it.
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(token.as_bytes())?;
    Ok(file.persist(path).map(drop)?)
}

/// Gives the path that a browser has asked for.
async fn greet(mut browser: TcpStream) -> io::Result<String> {
    let (mut lines, mut path) = (BufReader::new((&mut browser).take(64 << 10)).lines(), None);
    while let Some(line) = lines.next_line().await?.filter(|it| !it.is_empty()) {
        path.get_or_insert_with(|| line.split(' ').nth(1).unwrap_or_default().to_owned());
    }
    let answer = "HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\nGo back to your terminal.\n";
    browser.write_all(answer.as_bytes()).await.map(|()| path.unwrap_or_default())
}

async fn through_a_browser(api: &Api, port: u16) -> Result<Proof> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener =
        listener.with_context(|| format!("can't listen on port {port} for the browser"))?;
    let own: Url = format!("http://{}/", listener.local_addr()?).parse()?;
    let begin = BeginSignIn { redirect_uri: own.to_string() };
    let BegunSignIn { url, state, pending } =
        api.post_as_anybody("/v1/sign-on/begin", &begin).await?;
    eprintln!("Open this in a browser:\n\n{}\n", printable(url));
    eprintln!("If that is on another machine, paste the address at which it ends up.");

    let (answers, mut answered) = mpsc::channel(1);
    let pasted = answers.clone();
    // A read of the terminal can't be cancelled, and would keep the runtime from ending.
    std::thread::spawn(move || {
        io::stdin().lines().map_while(Result::ok).try_for_each(|it| pasted.blocking_send(it))
    });
    loop {
        let address = tokio::select! {
            Some(address) = answered.recv() => address,
            browser = listener.accept() => {
                let (greeted, answers) = (greet(browser?.0), answers.clone());
                tokio::spawn(async move { answers.send(greeted.await.ok()?).await.ok() });
                continue;
            }
        };
        let Ok(answer) = own.join(address.trim()) else { continue };
        let field = |name| answer.query_pairs().find(|it| it.0 == name).map(|it| it.1.into_owned());
        // Any page can send a browser here, with somebody else's code.
        if field("state").as_ref() == Some(&state) {
            let Some(code) = field("code") else {
                let why = field("error_description").or(field("error")).unwrap_or_default();
                bail!("the issuer has refused: {}", printable(why));
            };
            return Ok(Proof::Code { code, pending });
        }
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Login { id_token_file, port, output, cluster } => {
                let path = path_for(&cluster.endpoint);
                if cluster.token.is_some() {
                    eprintln!(
                        "Note: other commands go on using SHARDTIDE_TOKEN, until it is unset."
                    );
                }
                let api = Connection { token: Some("none".into()), ..cluster }.open()?;
                let proof = match id_token_file {
                    Some(file) => Proof::IdToken(
                        text::read(&file)
                            .with_context(|| format!("can't read {}", file.display()))?,
                    ),
                    None => through_a_browser(&api, port).await?,
                };
                let signed_in: SignedIn = api.post_as_anybody("/v1/sign-on", &proof).await?;
                save(path.clone(), &signed_in.token)
                    .with_context(|| format!("can't write {}", path.display()))?;
                output.show(&signed_in, describe(&signed_in.grant))
            }
            Command::Logout { cluster } => match fs::remove_file(path_for(&cluster.endpoint)) {
                Err(why) if why.kind() == NotFound => bail!("nobody is signed in to that endpoint"),
                removed => Ok(removed?),
            },
        }
    }
}
