# Where an edit's time goes

## The question

On real machines the median host enforces a wide deny after about 11 ms, and the last one several times later. In which phase does that tail arise, and are the
machines busy or waiting until then? One machine cannot answer: its 2,000 switches share 32 cores with the control plane, and it has no network.
