#!/usr/bin/env python3
"""An issuer that gives `updated_at` as a date, as Auth0 does for the scope `profile`, can sign nobody in: "that is no ID token". CONTROL=1 gives it as a number."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import issuer_of_a_show
from token_rig import CONTROL, Cluster, verdict

issuer = issuer_of_a_show(Cluster())
refusal = issuer.log_in(updated_at=1799053200 if CONTROL else "2027-01-04T09:00:00.000Z")
verdict([f"a sound ID token is refused: {refusal}"] if refusal else [])
