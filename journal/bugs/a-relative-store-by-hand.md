# A relative store passed an edit by hand

This was suspected from reading 0.2.0, where only `init` refused a relative path. Each host would have taken it for a folder of its own.

Since [the fix of issue 46](issue-46-one-copy-of-old-history.md), an edit of `[history]` goes through the same rules as `init`, so it cannot happen any more. `a_store_with_a_relative_path_is_refused_in_an_edit_by_hand` shows that.
In a network that has such a path already, each replica stores what it does not find before it lets go of it.
