from nearhit.cli.progress import summary
from nearhit.jobs.team import Recovery
from nearhit.recon.job.run_report import RunReport


def test_the_closing_lines_say_why_a_job_resumed():
    reason = "node b was left behind: its link carried only 63 Mbit/s"
    report = RunReport(iterations=80, nodes=15, recoveries=[Recovery(15, reason)])
    assert f"  at iteration 15, {reason}" in summary(report).splitlines()


def test_of_many_recoveries_they_give_the_last_five():
    recoveries = [Recovery(number, f"node n{number} was lost") for number in range(40)]
    said = summary(RunReport(iterations=80, nodes=4, recoveries=recoveries))
    assert said.count("was lost") == 5 and "n39" in said
