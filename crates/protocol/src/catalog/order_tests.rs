//! Each kind of edit names its row in the table of pairs, or else the test of its order. Without that
//! this crate's tests don't compile.

use super::*;
use crate::{
    fsck::*, links::RevokeLink, mirrored::MirrorAccess, rights::*, sign_on::*, to_coordinator::*,
    upgrade::FinishUpgrade, usage::SetQuota,
};

pub trait HasRow {
    const ROW: &str;
}

macro_rules! rows {
    ($($file:literal { $($edit:ty: $row:literal,)* })*) => {
        $($(impl HasRow for $edit {
            const ROW: &str = $row;
        })*)*

        #[test]
        fn every_kind_of_edit_has_its_row() {$(
            let tests = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../", $file)).unwrap();
            $(assert!(tests.contains(concat!(" ", $row, "(")), "{} has no {}", $file, <$edit>::ROW);)*
        )*}
    };
}

rows! {
    "shardtide/tests/s3/every_pair.py" {
        CommitBlob: "put",
        RefuseWrite: "put_if_absent",
        ConfirmObject: "api_confirm",
        DeleteObjects: "delete",
        ChangeVersion: "tag",
        Undelete: "api_undelete",
    }
    "shardtide/tests/s3/late_tries.py" {
        ConfigureBucket: "test_no_try_sets_a_buckets_configuration_again",
        DeleteBucket: "test_a_held_up_deletion_of_a_bucket_passes_no_later_setting",
        CreateBucket: "test_no_try_makes_a_deleted_bucket_again",
        CreateLockedBucket: "test_no_try_makes_a_deleted_bucket_again",
        BeginMultipart: "test_one_that_is_resumed_begins_anew",
        AddPart: "test_a_parts_copy_that_found_no_source_replaces_no_later_part",
        AbortMultipart: "test_a_held_up_delete_spares_what_a_412_has_called_saved_and_an_abort_a_later_part",
    }
    "coordinator/tests/decisions/repeats.rs" {
        DropHolds: "a_call_that_was_held_up_passes_no_later_edit_even_one_that_changed_nothing",
    }
    "coordinator/tests/decisions/retried_commands.rs" {
        ChangeRetention: "a_commands_retry_gets_its_first_answer",
        ChangeSetting: "a_commands_retry_gets_its_first_answer",
        Retire: "a_commands_retry_gets_its_first_answer",
        Maintain: "a_commands_retry_gets_its_first_answer",
        GrantToken: "a_commands_retry_gets_its_first_answer",
        RevokeToken: "a_commands_retry_gets_its_first_answer",
        RevokeLink: "a_commands_retry_gets_its_first_answer",
        MirrorAccess: "a_commands_retry_gets_its_first_answer",
        EditToken: "a_commands_retry_gets_its_first_answer",
        SetGroup: "a_commands_retry_gets_its_first_answer",
        SetQuota: "a_commands_retry_gets_its_first_answer",
        SetIssuer: "a_commands_retry_gets_its_first_answer",
        SignIn: "a_commands_retry_gets_its_first_answer",
        StartFsck: "a_commands_retry_gets_its_first_answer",
        CancelFsck: "a_commands_retry_gets_its_first_answer",
        FinishUpgrade: "a_commands_retry_gets_its_first_answer",
    }
}
