package e2e

import (
	"flag"
	"strings"
	"testing"
)

// shortTests are all that -short runs here, since every cluster costs seconds: one test for each main area.
var shortTests = []string{
	"TestAClusterIsSetUpByHandAndServesOnlyTLS",
	"TestAClusterThatIsKilledWholeResumes",
	"TestADeployWithATypoIsSeenAndRolledBack",
	"TestANewDevClusterCanBeRestoredIntoUntilItIsUsed",
	"TestAWatchOutlivesItsProxyAndItsHolder",
	"TestAnEmptyListGivesATokenNoRights",
	"TestAReplacedSecretSignsOnThoughItsSuccessorIsReplacedToo",
	"TestTheEditsOfTheNextReleaseStillApply",
}

// chooseShortTests narrows a run with -short to shortTests, unless -run has chosen already.
func chooseShortTests() {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testing.Short() && run.String() == "" {
		_ = run.Set("^(" + strings.Join(shortTests, "|") + ")$")
	}
}
