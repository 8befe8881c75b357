# security-7: the debug log gave signatures away

**How it showed.** With `RUST_LOG=debug` a forged request logged its right signature, and one from the log deleted an object.

**Cause.** `RUST_LOG` replaced the directive that silenced `s3s`.

**Fix.** A filter of its own drops all that `s3s` logs, so that no directive can bring it back.

**Test.** `no_level_of_the_log_gives_the_right_signature_for_a_forged_request`.

**Cost.** `s3s` can't be made to log.

**An independent check** read the filter and what else logs a request, reran the forged request at the level `trace`, and found nothing.
