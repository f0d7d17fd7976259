# The page saved what nobody had typed, and showed stale things as live

**Fixed.**

**Who found it.** A model that used the page in Chromium and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| "Ann" saved Joanna, and "India" saved America/Indiana/Knox. | A typed name stood for its first partial match. | It stands only for the one option with just that name, which the API no longer lets longer names crowd out. Anything else goes to the API as typed, and is refused there. |
| "Kolkata" was refused. | Chromium lists only Calcutta. | The typed city is also tried in each region. |
| An import undid a change that was made after its preview. | The preview was never repeated. | Import repeats it, and shows a different one in place of importing. [A later fix](page-import-races-its-preview.md) closed the moment between those two requests. |
| Saving twice deleted a colleague's forward. | An emptied field left an empty object, which counted as an edit of all forwards. | An object that was made only to hold a value goes with it. |
| A form was saved onto a phone that had been deleted and added again. | After a 412 the form merged and saved by itself. | It always shows the merged form and asks. That costs a click where the changes did not collide. |
| "Audio is arriving. Its longest gap was 108 ms" through an outage of 14 s. | The meter never said that audio had stopped, and got no more readings once a takeover had changed the stream. | It reads the connection's statistics, and counts the seconds of silence. The first guess, that the browser only forgets a source after 10 s, was wrong: with that mended, the test showed no audio in a call that had it. |
| Hold was dead for 32 s after the server was killed. | The request waited on a closed WebSocket. | Requests in a dialog fail with their connection, and the page says so. |
| A trace had 1,268 packets of 26,500. | A lost server takes its counts with it. | The trace of a call with a takeover says that they are partial. |
| Phone and Sign out gave the browser's error page. | They went to the dead node. | They go to the node that the page has moved to. |
| A yearly holiday from 10 May to 3 May closed 359 days. | The years were dropped before any check. | The field refuses a last day before the first. |
| A live call's length followed the browser's clock. | | It follows the `Date` of the API's answers. |
| Back lost a half-built menu. | Only links asked. | Every change of the address asks. |
| `#wallboard` signed the user out. | It was taken for a token. | A view's name is no token. |
| The phone did not ring in a hidden tab. | | It sounds, and changes the title. |
| "All nodes up" with two of three servers drained. | | The header warns that none can take over. |
| "Saved" after a greeting was refused. | | The first Save says that the old sound stays. |

By the code, a 503 to the phone's REGISTER also ended its call and blamed the password. It now tries again. `TestThePageShowsWhatIsTrue` runs that in Chromium, against a scripted WebSocket.

**Tests.** `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`, `TestThePageShowsWhatIsTrue`, `TestThePageOutlivesItsOwnNode` and `TestTheWebPagesPhonesTalkThroughATakeover`, all in Chromium.
