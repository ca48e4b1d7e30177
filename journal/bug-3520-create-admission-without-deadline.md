# Bug 3520: a create waited for its admission without a limit

- **Found by** a model's review of commit e1d26df0.
- **Cause.** The wait precedes the call's first request to `Filesystem`, so no timer covered it. Only an outage or a fatal signal ended it. A directory admits two creates per 64 round trips
  while their calls are blocked, so 2,000 threads waited for over a minute in virtual time.
- **Fix.** After half a lease period the create proceeds without a permit. An error would be needless, because the admission only improves the rate.
- **Test.** `CreateAdmissionTest.WaitEndsAfterHalfALeasePeriod`.
- **Cost.** Such a create may lack its deferred intents.
