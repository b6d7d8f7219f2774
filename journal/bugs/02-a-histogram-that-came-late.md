# A test failed whenever the machine was quiet

Found by: a review of the nodes and the operator's tools, which ran the test on quiet cores.

**How it showed.** `every_alert_watches_metrics…` failed 5 runs of 6 on quiet cores: "gave up waiting until a node serves superbuilder_long_turn_ms".

**The cause.** That histogram existed only once some turn had taken 10 ms. So a healthy node had no such series, and the test, which looks for every documented metric, waited for a slow turn.

**The fix.** A node serves it from the start, empty.

**The test.** `cargo test -p superbuilder --test operations every_alert_watches`, unchanged.

**What it cost.** Nothing.

**An independent attempt to break it** read a real gateway's page before any long turn, and after the process had been frozen. It declared the histogram once each time, with 0 samples and then 1.
