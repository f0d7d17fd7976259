# An outage of the webhook set records aside

**Found by** a model that tested the API and the receivers of records and had written none of it.

**How it showed.** While the receiver answered 500 to everything, five records were set aside, and did not come when it was mended.

**Cause.** A record that the receiver had taken long before, in a batch that another member finished, passed for proof that it was taking others. So did one that it took just before the outage began.

**Fix.** The sender forgets what is not in the present batch. Before it sets a record aside for such an answer, it repeats one that was taken, tries the record, and repeats the other again.

**Test.** `TestAnOutageSetsNothingAsideWhateverWasTakenBeforeIt`. The script is `test/repro/api-webhook-outage-sets-records-aside`.

**Cost.** Two repeats for each record that is set aside in this way.
