# gateway-15: `/openapi.json` was invalid

**Seen.** 34 responses lacked the description that OpenAPI requires.

**Cause.** The library leaves an empty description out.

**Fix.** A response with none is described by the name of its status, in the one place that every route passes.

**Test.** `the_api_describes_itself`.

**Cost.** Nothing.

**An independent check** ran the first validation again, and found nothing.
