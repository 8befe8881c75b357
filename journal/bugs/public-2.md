# public-2: Terraform can't set a lifecycle rule

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** It waited to read back `x-amz-transition-default-minimum-object-size`, and failed.

**Cause.** The header was taken, and never answered.

**Fix.** It is stored with the rules, and answered.

**Test.** `test_the_setting_that_terraform_waits_for_is_read_back`. Terraform itself was not run again.

**Cost.** A field in each rule.
