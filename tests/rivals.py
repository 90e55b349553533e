"""Reads what `recover` lists, and answers it as an operator would."""

import re


def rivals(cluster):
    """Each state's paragraph, by its id. The command must refuse to choose among them."""
    done = cluster.run("recover", "--accept-loss", check=False)
    assert done.returncode == 1, done.stdout
    assert "there are rival states" in done.stderr, done.stdout + done.stderr
    return dict(re.findall(r"^State (\w+): (.*\n(?:  .*\n)*)", done.stdout, re.MULTILINE))


def state_with(listed, text):
    [name] = [name for name, paragraph in listed.items() if text in paragraph]
    return name


def choose(cluster, text):
    """Goes on from the one rival whose paragraph has that text."""
    state = state_with(rivals(cluster), text)
    return cluster.run("recover", "--accept-loss", "--state", state).stdout
