# public-11: a token for `30M` lasted thirty months

**Found by** an independent test of the public interfaces.

**How it showed.** `token create --expires 30M` made a token for two and a half years, and didn't say so.

**Cause.** `humantime` reads `M` as months.

**Fix.** Every flag and setting goes through `protocol::parse_duration`, which refuses that unit. The drill, which shares no code with the product, still takes it for the length of a run.

**Test.** `no_command_takes_30_capital_m_for_thirty_months`, `only_the_ambiguous_unit_is_refused`.

**Cost.** A configuration that has `1M` must say `1month`.
