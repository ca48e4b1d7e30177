# 1545: `updatedb` walked the volume

- **Found by** an independent model tester.
- **Symptom.** With Debian's plocate installed, every host listed the whole volume daily.
- **Cause.** `PRUNEFS` in `/etc/updatedb.conf` names the other cluster filesystems, but not Diskbound's two types.
- **Fix.** The package installs a drop-in for `plocate-updatedb.service` that adds `--add-prunefs`.
- **Rejected.** Editing `/etc/updatedb.conf` at installation. It is another package's configuration file, and plocate may be installed later.
- **Left.** `updatedb` by hand or from cron still walks the volume, and the tester's script runs it that way. The manual gives the setting.
- **Test.** `regression.1545.daily_job_omits_volume` runs the drop-in's command.
- **Cost.** None.
