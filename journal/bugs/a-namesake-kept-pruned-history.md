# Pruned history stayed at a second provider with the store's names

**Found by** an independent test of backups. They went to another provider, under the store's bucket name and prefix, and pruned history never left them.

**Cause.** A backup leaves the network's own store alone, and knew it by those names.

**Fix.** A namesake is another place if the store answers that it lacks the manifest which the destination has just been given. Comparing addresses would be unsafe: one store can have two, and would then lose objects that other networks may need.

**Cost.** Up to two more requests for each namesake.

**Test.** `a_namesake_is_another_place_only_if_it_has_what_the_store_lacks`.
