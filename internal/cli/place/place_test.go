package place

import (
	"strings"
	"testing"
)

func TestWhatIsNoPathIsRefusedAndNotRepeated(t *testing.T) {
	for _, name := range []string{
		"s3:/sesame/monday", "S3://sesame", "s3:sesame", `s3:\\sesame`, "s3//sesame/monday", "/srv/app/s3:/sesame/monday", "../s3:/sesame",
		"gs:/sesame", "az:sesame", "abfss://c@a.dfs.core.windows.net/sesame", "https:/ann:sesame@example.com/x", "file:///sesame",
		"sesame.s3.amazonaws.com/monday", "arn:aws:s3:::sesame",
		"/srv/app/s3:sesame", "sftp//nas/sesame", "r2//sesame", "a.r2.cloudflarestorage.com/sesame", "<sesame>",
		"ann@nas:/sesame", "/srv/app/ann@nas:sesame", "ann@nas/sesame", "nas:sesame", "10.0.0.12:22/sesame", "[::1]:sesame", `\\nas\sesame`, "//nas/sesame", `C:\sesame`,
		"host=db password=sesame", "host = /run/postgresql password = sesame", "service=sesame", "Server=db;Pwd=sesame", "/srv/app/host=db password=sesame",
		"postgresql+psycopg://ann:sesame@db/shop", "jdbc:postgresql://db/shop?password=sesame", "ann:sesame@tcp(db)/shop", "/srv/app/ann:sesame@db/shop",
		"~", "~/sesame", "~ann/sesame", "/srv/app/~/sesame",
		"$SESAME", "/backups/${sesame}", "backups/$(date)-sesame", "%SESAME%/x", "/backups/{{ sesame }}", "`sesame`",
		"-", "|gzip sesame", `"/backups/sesame"`, " /backups/sesame", "/backups/sesame\r",
	} {
		if err := Local("--to", name); err == nil || strings.Contains(strings.ToLower(err.Error()), "sesame") {
			t.Errorf("%q gives %v", name, err)
		}
		for _, start := range []string{"./", "/./"} {
			if err := Local("--to", start+name); err != nil {
				t.Errorf("%q gives %v", start+name, err)
			}
		}
	}
}

func TestOrdinaryPathsPass(t *testing.T) {
	for _, name := range []string{
		"", ".", "..", "orders.jsonl", ".fletch", "../backups/monday", "/backups/monday/", "/var/lib/fletch", "My Backups/Zoë's", "注文.jsonl", "orders.jsonl~",
		"2027-01-10T03:41:00Z", "backup-2027-01-10T03:41:00+09:00/all", "backup_20270110_03:41", "/backups/monday-03:00", "/backups/db1:5432", "backups//monday",
		"orders@osaka.jsonl", "/home/ann@example.com/backups", "/lake/day=2027-01-10/orders.jsonl", "example.com/backups", "50%-off.jsonl", "/mnt/c$/backups",
	} {
		if err := Local("--to", name); err != nil {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
