//! One thread hashes sixteen bodies in the time that it would take over one, if the processor has
//! AVX-512. `journal/hashing-once.md` has the figures.

cfg_select! {
    target_arch = "x86_64" => {
        mod kernel;
        use kernel::Kernel;
    }
    _ => {
        enum Kernel {}

        impl Kernel {
            fn detect() -> Option<Kernel> {
                None
            }

            fn compress(&self, _: &mut [Words; LANES], _: [&[Block]; LANES]) {}
        }
    }
}

use std::{array::from_fn, collections::VecDeque, sync::LazyLock, thread};

use bytes::{Buf, Bytes};
use md5::block_api::compress;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

const LANES: usize = 16;
const BLOCK: usize = 64;

/// A body that has just come waits for no more than so many blocks of the others, which take 0.1 ms.
const BLOCKS_A_TURN: usize = 1024;

/// Less than this is hashed sooner than a thread could be woken for it.
const WORTH_A_THREAD: usize = 16 << 10;

type Block = [u8; BLOCK];
type Words = [u32; 4];

pub struct Md5 {
    words: Words,
    len: u64,
    /// The beginning of the next block.
    begun: Vec<u8>,
}

impl Md5 {
    pub fn new() -> Md5 {
        Md5 { words: [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476], len: 0, begun: vec![] }
    }

    pub async fn absorb(mut self, pieces: VecDeque<Bytes>) -> Md5 {
        let len: usize = pieces.iter().map(Bytes::len).sum();
        self.len += len as u64;
        let job = Job { md5: self, pieces };
        match &*WORKERS {
            _ if len < WORTH_A_THREAD => job.finish_alone(),
            Some(workers) => workers.begin(job).await.expect("hashing doesn't panic"),
            None => {
                host::spawn_blocking(|| job.finish_alone()).await.expect("hashing doesn't panic")
            }
        }
    }

    pub fn finish(self) -> [u8; 16] {
        let Md5 { mut words, len, begun: mut last } = self;
        last.push(0x80);
        last.resize((last.len() + 8).next_multiple_of(BLOCK) - 8, 0);
        last.extend((8 * len).to_le_bytes());
        compress(&mut words, last.as_chunks().0);
        from_fn(|at| words[at / 4].to_le_bytes()[at % 4])
    }
}

struct Job {
    md5: Md5,
    pieces: VecDeque<Bytes>,
}

impl Job {
    /// Takes in what lies across pieces. It then has no piece left, or one that begins with whole blocks.
    fn align(&mut self) {
        let Md5 { words, begun, .. } = &mut self.md5;
        while let Some(piece) = self.pieces.front_mut()
            && (piece.len() < BLOCK || !begun.is_empty())
        {
            begun.extend_from_slice(&piece.split_to(piece.len().min(BLOCK - begun.len())));
            if let ([block], _) = begun.as_chunks() {
                compress(words, &[*block]);
                begun.clear();
            }
            self.pieces.pop_front_if(|it| it.is_empty());
        }
    }

    fn blocks(&self) -> &[Block] {
        self.pieces.front().map_or(&[], |it| it.as_chunks().0)
    }

    fn advance(&mut self, words: Words, blocks: usize) {
        self.md5.words = words;
        self.pieces.front_mut().into_iter().for_each(|it| it.advance(blocks * BLOCK));
        self.align();
    }

    fn step_alone(&mut self, blocks: usize) {
        let mut words = self.md5.words;
        compress(&mut words, &self.blocks()[..blocks]);
        self.advance(words, blocks);
    }

    fn finish_alone(mut self) -> Md5 {
        while !self.pieces.is_empty() {
            self.align();
            self.step_alone(self.blocks().len());
        }
        self.md5
    }
}

type Lane = (Job, oneshot::Sender<Md5>);

/// Its first thread stays. Others are started when the lanes are full, and end when theirs are empty.
static WORKERS: LazyLock<Option<Workers>> = LazyLock::new(|| {
    let queue = Mutex::new(Queue { waiting: VecDeque::new(), free_lanes: LANES });
    let kernel = Kernel::detect()?;
    start_thread(true).then(|| Workers { kernel, queue, has_work: Condvar::new() })
});

/// The simulator has no S3.
#[allow(clippy::disallowed_methods)]
fn start_thread(stays: bool) -> bool {
    let work = move || WORKERS.iter().for_each(|it| it.work(stays));
    thread::Builder::new().name("md5".into()).spawn(work).is_ok()
}

struct Workers {
    kernel: Kernel,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

struct Queue {
    /// Each body has one job at most.
    waiting: VecDeque<Lane>,
    free_lanes: usize,
}

impl Workers {
    fn begin(&self, mut job: Job) -> oneshot::Receiver<Md5> {
        job.align();
        let ((tell, done), mut queue) = (oneshot::channel(), self.queue.lock());
        queue.waiting.push_back((job, tell));
        // A turn's worth may wait, so that a burst starts no thread.
        if queue.waiting.len() > queue.free_lanes + LANES && start_thread(false) {
            queue.free_lanes += LANES;
        }
        self.has_work.notify_one();
        done
    }

    fn work(&self, stays: bool) {
        let (mut lanes, mut freed) = (Vec::<Lane>::new(), 0);
        loop {
            let mut queue = self.queue.lock();
            queue.free_lanes += freed;
            if !stays && lanes.is_empty() && queue.waiting.is_empty() {
                queue.free_lanes -= LANES;
                return;
            }
            self.has_work.wait_while(&mut queue, |it| lanes.is_empty() && it.waiting.is_empty());
            let taken = queue.waiting.len().min(LANES - lanes.len());
            lanes.extend(queue.waiting.drain(..taken));
            queue.free_lanes -= taken;
            drop(queue);

            self.take_turn(&mut lanes);
            let busy = lanes.len();
            let done = lanes.extract_if(.., |(job, _)| job.pieces.is_empty());
            done.for_each(|(job, tell)| _ = tell.send(job.md5));
            freed = busy - lanes.len();
        }
    }

    fn take_turn(&self, lanes: &mut [Lane]) {
        let count = lanes.iter().map(|it| it.0.blocks().len()).fold(BLOCKS_A_TURN, usize::min);
        if let [(only, _)] = lanes {
            return only.step_alone(count);
        }
        // A spare lane repeats another's work.
        let job_in = |lane: usize| &lanes[lane % lanes.len()].0;
        let mut states = from_fn(|lane| job_in(lane).md5.words);
        self.kernel.compress(&mut states, from_fn(|lane| &job_in(lane).blocks()[..count]));
        lanes.iter_mut().zip(states).for_each(|((job, _), words)| job.advance(words, count));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use md5::Digest;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn noise(len: usize) -> Bytes {
        let mut bytes = vec![0; len];
        rand::fill(&mut bytes[..]);
        bytes.into()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        /// So many at once fill the lanes, and start a second thread.
        #[test]
        fn any_number_of_bodies_in_pieces_of_any_length_hash_as_each_would_alone(
            bodies in vec(vec(vec(prop_oneof![0..130usize, 0..90_000usize], 0..4), 0..3), 1..60),
        ) {
            let check = async |batches: Vec<Vec<usize>>| {
                let (mut ours, mut theirs) = (Md5::new(), md5::Md5::new());
                for lens in batches {
                    let pieces = VecDeque::from_iter(lens.into_iter().map(noise));
                    pieces.iter().for_each(|it| theirs.update(it));
                    ours = ours.absorb(pieces).await;
                }
                assert_eq!(ours.finish(), <[u8; 16]>::from(theirs.finalize()));
            };
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            runtime.block_on(join_all(bodies.into_iter().map(check)));
        }
    }

    #[test]
    fn each_lane_is_compressed_as_it_would_be_alone() {
        let Some(kernel) = Kernel::detect() else { return };
        let (inputs, mut states): ([_; LANES], [Words; LANES]) =
            (from_fn(|_| noise(5 * BLOCK)), from_fn(|_| rand::random()));
        let (inputs, mut expected) = (inputs.each_ref().map(|it| it.as_chunks().0), states);
        expected.iter_mut().zip(inputs).for_each(|(state, input)| compress(state, input));
        kernel.compress(&mut states, inputs);
        assert_eq!(states, expected);
    }
}
