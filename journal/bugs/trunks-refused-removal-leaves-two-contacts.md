# A removal that met 480 was given up, and left two registrations

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** The carrier answered 480 for 1 s while a fixed address was lost. It then held the old Contact and the new.

**Cause.** Any 4xx to a removal counted as a refusal for good.

**Fix.** 408, 480 and 5xx are tried three times more. After that, or after another refusal, the trunk registers, and the Contacts that the 200 lists are removed after 1 s, 4 s, 16 s and so on. Before, a carrier that answered each removal with 500 never got the new Contact.

**Test.** `TestARemovalOutlastsAPassingRefusal` and `TestACarrierThatRemovesNothingGetsTheNewContactAndFewRequests`. The script is `test/repro/trunks-refused-removal-leaves-two-contacts`.
