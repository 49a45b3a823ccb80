#!/usr/bin/env python3
"""Prints each test that was skipped or failed as expected, and why, from folders of Surefire's reports. Maven only counts them."""

import sys
from pathlib import Path
from xml.etree import ElementTree

for report in sorted(file for folder in sys.argv[1:] for file in Path(folder).glob("TEST-*.xml")):
    for test in ElementTree.parse(report).iterfind("testcase[skipped]"):
        skipped = test.find("skipped")
        reason = (skipped.get("message") or skipped.text or "").strip().partition("\n")[0]
        print(f"SKIPPED {test.get('classname')}.{test.get('name')}: {reason.removeprefix('org.opentest4j.TestAbortedException: ')}")
