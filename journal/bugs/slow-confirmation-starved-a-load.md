# A load starved if each answer to a refusal took over 5 s

**Found by** a model tester who had not written the code, with the SDK of 0.3.0 on a link of 8 Mbit/s. That SDK answers a refusal with a second upload, which took 16 s. A slow confirmation of a new SDK had the same effect.

**Cause.** Other loads waited a fixed 5 s for the answer, so each answer was refused again.

**Fix.** If a request returns the renewed ticket of a refusal too late, the next reservation also includes the time that it took, up to 20 s. A late copy of the first upload lacks that ticket, and still costs others 5 s.
The order of commits does not depend on this timeout. Through a relay of 8 Mbit/s, beside a small load every 0.3 s, that SDK now loads 20 MB in 59 s, and the slowest small load takes 16.7 s. Before the fix it had not ended after 200 s.

**Tests.** `load_completes_although_each_confirmation_takes_six_seconds` was an expected failure. `load_completes_although_each_second_upload_takes_19_seconds` covers the old SDKs.

**What cannot be fixed.** Until the answer arrives, the owner cannot tell the slow sender from one that has stopped. It must either delay the later loads or let them pass, and once one has passed, the earlier commit must not follow.
Those loads have deadlines, so some limit must exist: `load_completes_although_each_second_upload_takes_21_seconds` is an expected failure.

**Cost.** Other loads of the tenant, and the LangChain and LlamaIndex stores, can wait 20 s instead of 5 s. A later tester showed that for a killed load whose confirmation a proxy had held for 16 s.
It is the same ambiguity, and `late_confirmation_of_a_stopped_load_delays_others_for_5_seconds` is its expected failure. Extending the wait only after two late answers would make it rarer, but would cost each slow sender another upload.
