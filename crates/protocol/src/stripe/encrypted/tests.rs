use blake3::hazmat::{Mode, merge_subtrees_non_root, merge_subtrees_root};
use erasure::Code;
use proptest::prelude::*;

use super::*;
use crate::{ContentId, Manifest, Sealing, Stripe, keys::Rank};

const ID: StripeId = StripeId { volume: Volume(0), number: StripeNumber(0) };

fn key(byte: u8) -> DataKey {
    DataKey::new([byte; 32], Rank::default())
}

fn data(len: usize) -> Vec<u8> {
    (0..len).map(|at| (at % 251) as u8).collect()
}

fn manifest() -> Manifest {
    Manifest { id: ContentId([0xab; 32]), size: 7, earlier: vec![] }
}

fn sealed(data: &[u8], manifest: Option<&Manifest>, offset: u64) -> Sealed {
    let buffers = data.chunks(50_001).map(Bytes::copy_from_slice).collect();
    Sealing::begin(buffers, Fold::of(data), offset, Some(&key(1)))
        .unwrap()
        .0
        .finish(manifest)
        .unwrap()
}

fn decrypted(stripe: &Stripe, payload: &[u8]) -> Result<Vec<u8>, Damaged> {
    let (body, trailer) = payload.split_at(stripe.body_len());
    let mut body = body.to_vec();
    Decryptor::new(&Tree::verified(stripe, trailer)?, &key(1)).unwrap().decrypt(0, &mut body)?;
    Ok(body)
}

fn lengths() -> impl Strategy<Value = usize> {
    prop_oneof![
        0..3 * BLOCK,
        (0..3usize, 0..60usize).prop_map(|(n, less)| (n * BLOCK).saturating_sub(less))
    ]
}

proptest! {
    #[test]
    fn it_gives_its_bytes_back_and_any_flipped_bit_shows_with_the_key_or_without(
        len in lengths(), offset in prop_oneof![Just(0), Just(3 << 16), 0..1u64 << 40], at: prop::sample::Index,
    ) {
        let sealed = sealed(&data(len), Some(&manifest()), offset);
        let (stripe, mut payload) = (sealed.named(ID), sealed.payload().concat());
        prop_assert_eq!((stripe.key(), payload.len()), (Some(key(1).id()), stripe.tree_range().end));
        prop_assert_eq!(Tree::check_payload(&stripe, &payload), Ok(()));
        prop_assert!(decrypted(&stripe, &payload) == Ok([data(len), encoding::encode(&manifest())].concat()));

        let at = at.index(payload.len());
        payload[at] ^= 4;
        prop_assert!(Tree::check_payload(&stripe, &payload).unwrap_err().0.contains(&at));
        prop_assert!(decrypted(&stripe, &payload).unwrap_err().0.contains(&at));
    }

    #[test]
    fn a_blobs_stripes_give_its_id_wherever_they_and_their_buffers_are_cut(
        stripes in prop::collection::vec((lengths(), any::<bool>()), 1..5),
        buffer in prop_oneof![Just(BLOCK), Just(2 * BLOCK), 1000..BLOCK],
    ) {
        let (blob, key) = (data(stripes.iter().map(|it| it.0).sum()), key(1));
        let (mut all, mut rest) = (Stretch::at(0), &blob[..]);
        for (len, has_key) in stripes {
            let data = rest.split_off(..len).unwrap();
            let buffers = data.chunks(buffer).map(Bytes::copy_from_slice).collect();
            let (sealing, hash) = Sealing::begin(buffers, Fold::of(data), all.end(), has_key.then_some(&key)).unwrap();
            all.append(hash);
            let sealed = sealing.finish(None).unwrap();
            prop_assert!(!has_key || decrypted(&sealed.named(ID), &sealed.payload().concat()).unwrap() == data);
        }
        prop_assert_eq!(all.content_id().0, *blake3::hash(&blob).as_bytes());
    }

    #[test]
    fn nothing_is_encoded_once_a_bit_has_flipped(len in 1..3 * BLOCK, at: prop::sample::Index) {
        let (data, code) = (data(len), Code::grid(10, 2, 5).unwrap());
        let is_encoded = |it: &Sealed| it.slivers(&it.named(ID), code).is_ok();
        let flipped = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            *at.get_mut(&mut bytes) ^= 4;
            Bytes::from(bytes)
        };
        prop_assert!(is_encoded(&sealed(&data, None, 0)));
        // No hash is given, which would be taken for that of a wrong upload.
        for key in [None, Some(&key(1))] {
            prop_assert!(Sealing::begin(vec![flipped(&data)], Fold::of(&data), 0, key).is_err());
        }
        for place in 0..4 {
            let mut late = sealed(&data, None, 0);
            match late.payload.get_mut(place) {
                Some(buffer) => *buffer = flipped(buffer),
                None => *at.get_mut(&mut late.root.0) ^= 4,
            }
            prop_assert!(!is_encoded(&late));
        }
    }
}

#[test]
fn the_same_bytes_never_have_the_same_root_and_show_neither_text_nor_hash() {
    let text = b"Reel 4, final grade. ".repeat(9000);
    let [one, other] = [(); 2].map(|()| sealed(&text, Some(&manifest()), 0));
    assert_ne!(one.root(), other.root());
    let payload = one.payload().concat();
    let value = Place { offset: 0, data_len: text.len() }.value(0, &text[..BLOCK]).unwrap();
    for secret in [&text[..8], &manifest().id.0[..8], &value[..8], &other.payload()[0][..8]] {
        assert!(payload.windows(8).all(|it| it != secret));
    }
}

#[test]
fn a_stripe_that_is_copied_has_the_same_slivers_and_takes_no_key() {
    let (first, code) = (sealed(&data(40 * BLOCK + 5), None, 0), Code::grid(10, 2, 5).unwrap());
    let stripe = first.named(ID);
    let copy = Sealed::from_payload(&stripe, first.payload().concat()).unwrap();
    let [mut first, mut copy] = [first, copy].map(|it| it.slivers(&stripe, code).unwrap());
    for sliver in (0..10).map(|it| (erasure::Axis::Primary, erasure::SliverIndex(it))) {
        assert!(first.take(sliver) == copy.take(sliver));
    }
}

#[test]
fn an_uploads_buffers_are_encrypted_where_they_lie() {
    let (buffers, key) = ([BLOCK, 20 * BLOCK, BLOCK + 7].map(|len| Bytes::from(data(len))), key(1));
    let (places, fold) = (buffers.each_ref().map(|it| it.as_ptr()), Fold::of_payload(&buffers[..]));
    let sealed =
        Sealing::begin(buffers.into(), fold, 0, Some(&key)).unwrap().0.finish(None).unwrap();
    assert!(sealed.payload()[..3].iter().map(|it| it.as_ptr()).eq(places));
}

#[test]
fn a_wrong_key_is_not_taken_for_damage() {
    let sealed = sealed(&data(1000), None, 0);
    let tree = Tree::verified(&sealed.named(ID), sealed.payload().last().unwrap()).unwrap();
    assert_eq!(Decryptor::new(&tree, &key(2)).err(), Some(MissingKey(key(1).id())));
}

/// Anybody can keep a CRC.
#[test]
fn a_block_that_is_forged_to_pass_its_checksum_is_not_read() {
    let sealed = sealed(&data(1000), None, 0);
    let (stripe, mut payload) = (sealed.named(ID), sealed.payload().concat());
    let polynomial = 0x9a6c_9329_ac4b_c9b5_u128 << 1 | 1;
    payload.iter_mut().zip(polynomial.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
    assert_eq!(Tree::check_payload(&stripe, &payload), Ok(()));
    assert_eq!(decrypted(&stripe, &payload), Err(Damaged(0..1000)));
}

#[test]
fn the_chaining_values_of_a_blobs_stripes_merge_into_its_id() {
    let blob = data(3 * BLOCK - 9);
    let values = |bytes: &[u8], manifest, offset| {
        let sealed = sealed(bytes, manifest, offset);
        let tree = Tree::verified(&sealed.named(ID), sealed.payload().last().unwrap()).unwrap();
        Decryptor::new(&tree, &key(1)).unwrap().values
    };
    let first = values(&blob[..BLOCK], None, 0);
    let last = values(&blob[BLOCK..], Some(&manifest()), BLOCK as u64);
    let left = merge_subtrees_non_root(&first[0], &last[0], Mode::Hash);
    assert_eq!(
        (merge_subtrees_root(&left, &last[1], Mode::Hash), last.len()),
        (blake3::hash(&blob), 2)
    );
}

/// The wrong bytes show whether they have been hashed.
#[test]
fn a_read_takes_the_trailers_values_only_where_the_stripe_was_meant_to_lie() {
    let (blob, offset) = (data(4 * BLOCK), BLOCK as u64);
    let id_with = |made_for, given: &[u8]| {
        let sealed = sealed(&blob[BLOCK..], None, made_for);
        let tree = Tree::verified(&sealed.named(ID), sealed.payload().last().unwrap()).unwrap();
        let mut all = Stretch::at(0);
        all.push(&blob[..BLOCK]);
        all.append(Decryptor::new(&tree, &key(1)).unwrap().stretch(offset, 0, given));
        all.content_id().0
    };
    let (right, wrong) = (*blake3::hash(&blob).as_bytes(), vec![0; 3 * BLOCK]);
    assert_eq!(
        [id_with(offset, &wrong), id_with(0, &blob[BLOCK..]), id_with(7, &blob[BLOCK..])],
        [right; 3]
    );
    assert_ne!(id_with(2 * offset, &wrong), right);
}

#[test]
fn a_full_stripe_fits_its_code_and_is_whole_blocks() {
    for code in [Code::grid(1000, 100, 5), Code::red_stuff(1000, 100), Code::red_stuff(4, 1)] {
        let (size, len) = (code.unwrap().stripe_size(), Stripe::capacity(code.unwrap()));
        assert!(len.is_multiple_of(BLOCK) && len > size - size / 100);
        assert!(len + trailer_len(len, len) <= size);
    }
}

/// It was written by the first release that encrypts. Never write it again.
#[test]
fn a_stored_stripe_still_opens() {
    let root = Root(
        hex::FromHex::from_hex("fe360ba8bbd93e7d7b3425b93f3d68984a5b5095fbd69d3aae52566c3b9de101")
            .unwrap(),
    );
    let payload = hex::decode(
        "6121a2beba5469f28534d28ffa6780e1cd43a6ff183f435d2c36323dcf736bdc23814855a33599746a34\
         e476ed22f027c9661b4b3909350b601e6ad5c0729abba07a1ebb573fe7151548a827a2d12d2fdb8ca133\
         a3a2123ddbf3dbb02af869506f0b687ab8395d330c571155357a5040c619bf845bce",
    )
    .unwrap();
    let stripe = Stripe { id: ID, root, data_len: 6, manifest_len: 0 };
    assert_eq!(Tree::check_payload(&stripe, &payload), Ok(()));
    assert_eq!(decrypted(&stripe, &payload).unwrap(), b"master");
}
