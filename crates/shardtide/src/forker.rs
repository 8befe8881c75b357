//! Starting many processes of this program by forking one, so that their code lies at one address.
//!
//! A node wakes with a cold branch predictor, which goes by virtual addresses. Forked nodes keep it
//! warm for each other, and the address stays random (`journal/cost-of-a-call.md`).
//!
//! The forker is this program with a blank for each argument. It has no thread, has drawn no number
//! and has read no secret. Each child has the blanks filled in, and goes on as if it had been started so.

use std::{
    env,
    ffi::{OsString, c_char},
    fs::File,
    io::{self, IoSlice, IoSliceMut, Read, Write},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};
use nix::{
    sys::{
        socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg},
        wait::{WaitStatus, waitpid},
    },
    unistd::{self, ForkResult, Pid},
};

const BLANK: &str = "_";

/// What a request begins with. The first has a child's descriptors and then its arguments, and the
/// second its pid. Each is answered with a number.
const FORK: u8 = b'f';
const WAIT: u8 = b'w';

/// Its children outlive it. It ends when this is dropped.
pub struct Forker {
    socket: UnixStream,
    process: Child,
}

impl Forker {
    /// For children whose arguments have these lengths.
    pub fn start(lengths: &[usize]) -> io::Result<Forker> {
        let (socket, theirs) = UnixStream::pair()?;
        let process = Command::new(env::current_exe()?)
            .args(lengths.iter().map(|&len| BLANK.repeat(len)))
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            // Out of reach of the terminal's Ctrl-C.
            .process_group(0)
            .spawn()?;
        Ok(Forker { socket, process })
    }

    /// Gives the child's pid. It has a process group of its own, and these for its standard streams.
    /// It begins once it has read a byte, and ends if its input is closed first.
    pub fn fork(&mut self, arguments: &[OsString], streams: [BorrowedFd; 3]) -> io::Result<u32> {
        let streams = streams.map(|it| it.as_raw_fd());
        let (request, rights) = ([IoSlice::new(&[FORK])], [ControlMessage::ScmRights(&streams)]);
        sendmsg::<()>(self.socket.as_raw_fd(), &request, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        self.socket.write_all(&joined(arguments))?;
        let answer = read_number(&mut self.socket)?;
        answer.try_into().map_err(|_| io::Error::from_raw_os_error(-answer))
    }

    /// Waits for a child to end, and gives its exit code unless a signal has ended it.
    pub fn wait(&mut self, pid: u32) -> io::Result<Option<i32>> {
        self.socket.write_all(&[&[WAIT][..], &pid.to_ne_bytes()].concat())?;
        Ok(Some(read_number(&mut self.socket)?).filter(|&code| code >= 0))
    }
}

impl Drop for Forker {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

/// As the kernel keeps them.
fn joined(arguments: &[OsString]) -> Vec<u8> {
    arguments.iter().flat_map(|it| [it.as_bytes(), b"\0"]).flatten().copied().collect()
}

fn read_number(from: &mut UnixStream) -> io::Result<i32> {
    let mut bytes = [0; 4];
    from.read_exact(&mut bytes).map(|()| i32::from_ne_bytes(bytes))
}

/// The first thing that the program does. In a forker, only the children return from it.
pub fn serve_if_forker() -> Result<()> {
    let blanks = Vec::from_iter(env::args_os().skip(1));
    let is_blank = |it: &OsString| !it.is_empty() && *it == *BLANK.repeat(it.len());
    if blanks.is_empty() || !blanks.iter().all(is_blank) {
        return Ok(());
    }
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let blanks = joined(&blanks);
    let mut arguments = blanks.clone();
    loop {
        let answer = match next_request(&socket).context("`_` is no command")? {
            (FORK, streams) => {
                socket.read_exact(&mut arguments)?;
                // Its pid may be published before it first runs, and with blanks it would pass for a stranger.
                fill_in(&arguments);
                #[allow(unsafe_code)]
                // SAFETY: the process has no other thread.
                let forked = unsafe { unistd::fork() };
                let answer = match forked {
                    Ok(ForkResult::Child) => return become_child(streams),
                    Ok(ForkResult::Parent { child }) => child.as_raw(),
                    Err(errno) => -(errno as i32),
                };
                fill_in(&blanks);
                answer
            }
            (WAIT, _) => match waitpid(Pid::from_raw(read_number(&mut socket)?), None) {
                Ok(WaitStatus::Exited(_, code)) => code,
                _ => -1,
            },
            _ => bail!("nobody is asking for more"),
        };
        socket.write_all(&answer.to_ne_bytes())?;
    }
}

fn next_request(socket: &UnixStream) -> io::Result<(u8, Vec<OwnedFd>)> {
    let (mut request, mut space, mut streams) = ([0], nix::cmsg_space!([RawFd; 3]), vec![]);
    let mut buffers = [IoSliceMut::new(&mut request)];
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut space), MsgFlags::empty())?;
    for control in message.cmsgs()? {
        if let ControlMessageOwned::ScmRights(received) = control {
            #[allow(unsafe_code)]
            // SAFETY: the kernel has just opened them for this process.
            let own = |it| unsafe { OwnedFd::from_raw_fd(it) };
            streams.extend(received.into_iter().map(own));
        }
    }
    Ok((request[0], streams))
}

fn become_child(streams: Vec<OwnedFd>) -> Result<()> {
    let Ok([input, output, log]) = <[OwnedFd; 3]>::try_from(streams) else {
        bail!("it has not been given its streams");
    };
    unistd::dup2_stdin(File::open("/dev/null")?)?;
    unistd::dup2_stdout(output)?;
    unistd::dup2_stderr(log)?;
    unistd::setpgid(Pid::this(), Pid::this())?;
    if File::from(input).read(&mut [0])? == 0 {
        crate::process::exit(0);
    }
    Ok(())
}

/// Both this program and `ps` read the arguments from where the kernel has put them.
#[allow(unsafe_code)]
fn fill_in(arguments: &[u8]) {
    unsafe extern "C" {
        /// The first of them, which the others follow.
        static program_invocation_name: *mut c_char;
    }
    // SAFETY: these are as long as the blanks, which are writable, and which nothing is reading.
    unsafe {
        let blanks = program_invocation_name.add(nix::libc::strlen(program_invocation_name) + 1);
        blanks.cast::<u8>().copy_from_nonoverlapping(arguments.as_ptr(), arguments.len());
    }
}
