# Backups that could not be restored pruned those that could

An independent test of the operator's tools found it. One key or opening file in the operator's folder was altered or removed. `backup --verify` exited with 0 and pruned, the rehearsal said *intact*, and the real restore failed or left a ledger down.

`Setup::read` took whatever the folder listed. Now `Setup::check` goes by the network file, for a backup, a rehearsal and a restore alike. An opening file may be missing only if the last backup lacks it too, since backups of 0.2.0 had none. A restore leaves a damaged one out, with a warning; no test covers that. The cost is that no backup is taken until the folder is mended.

`no_backup_is_taken_of_an_operators_folder_that_could_not_be_restored` shows it.
