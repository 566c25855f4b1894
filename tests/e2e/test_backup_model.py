"""Three sets back each other up in a ring, under faults, and every retained backup must restore exactly.

ECVOL_BACKUP_NIGHTS and ECVOL_BACKUP_SEED select a longer run; see docs/testing.md.
"""

import itertools
import os
import random
from copy import deepcopy
from dataclasses import dataclass, field

from backup_support import corrupt_block, run_killed_backup
from daemon_support import run_json
from harness import MIB, wait_until
from snapshot_model import BLOCK_SIZE, check_export, create_filled_volume, write_random

NIGHT_COUNT = int(os.environ.get("ECVOL_BACKUP_NIGHTS", 5))
KEEP_COUNT = 2
MAX_BACKUP_COUNT = 12

generate_id = itertools.count().__next__


@dataclass
class Volume:
    content: bytearray
    # Only newer backups of its lineage may replace a backup. A restored volume has that of its backup.
    lineage: int = field(default_factory=generate_id)
    # Each has at most KEEP_COUNT backups. A rename starts another one.
    rotation: int = field(default_factory=generate_id)


@dataclass
class Backup:
    volume: Volume
    is_damaged: bool = False


class Site:
    """A set, its guests' volumes, and the backups that its job has made in `target`."""

    def __init__(self, name, cluster, generator):
        self.name, self.cluster, self.generator, self.target = name, cluster, generator, self
        self.volumes: dict[str, Volume] = {}
        self.backups: dict[tuple[str, str], Backup] = {}  # By the names in the target, oldest first.
        self.snapshots: dict[str, Backup] = {}  # What each of the job's snapshots holds, by its id.
        self.manual_ids: set[str] = set()
        for volume_name in ("db", "web"):
            self.create_volume(volume_name)

    def create_volume(self, name):
        self.volumes[name] = Volume(create_filled_volume(self.cluster, name, MIB)[1])

    def delete_volume(self, name):
        self.manual_ids -= {entry["id"] for entry in run_json(self.cluster, "snapshot", "list", name)}
        wait_until(lambda: self.cluster.run_admin("volume", "delete", name, "--with-snapshots",
                                                  expected_status=None).returncode == 0, "the deletion")

    def choose_volume(self):
        return self.generator.choice(sorted(self.volumes))

    def write_volumes(self):
        for name, volume in self.volumes.items():
            length = self.generator.choice([1, 16, 128]) * BLOCK_SIZE
            offset = self.generator.randrange(0, len(volume.content) - length + 1, BLOCK_SIZE)
            write_random(f"{self.cluster.uri}/{name}", offset, length, volume.content)

    def run_job(self, change_count=0):
        """Kills the job after `change_count` changes unless that is 0. Checks its effects, and returns its status."""
        old_ids = {entry["id"] for entry in run_json(self.cluster, "snapshot", "list")}
        status, reports = run_killed_backup(self.cluster, self.target.cluster, change_count, "--all", "--keep",
                                            KEEP_COUNT, "--prefix", f"{self.name}.")
        print(self.name, change_count, status, reports)
        entries = run_json(self.cluster, "snapshot", "list")
        assert self.manual_ids <= {entry["id"] for entry in entries}
        new_ids = {}
        for entry in entries:
            if entry["id"] not in old_ids and (volume := self.volumes.get(entry["volume"])):
                self.snapshots[entry["id"]] = Backup(deepcopy(volume))
                new_ids[entry["volume"]] = entry["id"]
        copies = [entry for entry in run_json(self.target.cluster, "snapshot", "list")
                  if entry["origin"] and entry["volume"] in (f"{self.name}.db", f"{self.name}.web")]
        if status == 0:
            assert sorted(new_ids) == sorted(self.volumes)
            assert set(new_ids.values()) <= {entry["origin"] for entry in copies}
        self.check_retention({(entry["volume"], entry["name"]): self.snapshots[entry["origin"]]
                              for entry in copies if entry["state"] == "ready"}, is_complete=status == 0)
        return status

    def check_retention(self, backups, is_complete):
        for key in self.backups.keys() - backups.keys():
            lineages = [backups[other].volume.lineage for other in backups if other[0] == key[0] and other > key]
            # A killed run may have deleted the backup that was due, to make space.
            assert lineages.count(self.backups[key].volume.lineage) >= KEEP_COUNT - (not is_complete), key
        rotations = [backup.volume.rotation for backup in backups.values()]
        for volume in self.volumes.values():
            assert not is_complete or rotations.count(volume.rotation) <= KEEP_COUNT
        self.backups = backups

    def delete_old_backups(self):
        """Those of replaced volumes stay until an operator deletes them."""
        for name in self.volumes:
            for key in sorted(key for key in self.backups if key[0] == f"{self.name}.{name}")[:-MAX_BACKUP_COUNT]:
                self.target.cluster.run_admin("snapshot", "delete", "/".join(key))
                del self.backups[key]

    def restore_backup(self, key, volume_name):
        self.target.cluster.run_admin("snapshot", "send", "/".join(key), "--to", self.cluster.socket, "--volume",
                                      volume_name)
        check_export(f"{self.cluster.uri}/{volume_name}", self.backups[key].volume.content)

    def list_intact_backups(self):
        return [key for key, backup in self.backups.items() if not backup.is_damaged]

    def restore_all_backups(self):
        for key in self.list_intact_backups():
            self.restore_backup(key, "check")
            self.delete_volume("check")

    def restore_volume(self):
        name = self.choose_volume()
        key = self.generator.choice([key for key in self.list_intact_backups() if key[0] == f"{self.name}.{name}"])
        self.delete_volume(name)
        self.restore_backup(key, name)
        self.volumes[name] = deepcopy(self.backups[key].volume)

    def swap_names(self):
        for old_name, new_name in (("db", "spare"), ("web", "db"), ("spare", "web")):
            self.cluster.run_admin("volume", "rename", old_name, new_name)
        self.volumes = {"db": self.volumes["web"], "web": self.volumes["db"]}
        for volume in self.volumes.values():
            volume.rotation = generate_id()

    def recreate_volume(self):
        name = self.choose_volume()
        self.delete_volume(name)
        self.create_volume(name)

    def create_manual_snapshot(self):
        name = f"backup-{self.generator.randrange(1000, 2000)}0101-0000{self.generator.randrange(60):02}"
        [entry] = run_json(self.cluster, "snapshot", "create", name, self.choose_volume())
        self.manual_ids.add(entry["id"])

    def kill_job(self):
        self.run_job(self.generator.randint(1, 30))

    def fill_target(self):
        target = self.target.cluster
        wait_until(lambda: target.get_status()["freeing_bytes"] == 0, "the end of the freeing")
        target.create_volume("filler", target.get_status()["free_bytes"])
        self.run_job()
        self.target.delete_volume("filler")

    def damage_volume(self):
        name = self.choose_volume()
        uri, content = f"{self.cluster.uri}/{name}", self.volumes[name].content
        write_random(uri, 0, MIB, content)
        corrupt_block(self.cluster, bytes(content[:BLOCK_SIZE]))
        assert self.run_job() == 1
        self.cluster.run_admin("scrub", "start", "--wait", expected_status=None)
        self.cluster.run_admin("bad-block", "discard", name, "--accept-data-loss")
        write_random(uri, 0, MIB, content)

    def damage_backup(self):
        name = self.choose_volume()
        content, target = self.volumes[name].content, self.target.cluster
        write_random(f"{self.cluster.uri}/{name}", 0, MIB, content)
        assert self.run_job() == 0
        corrupt_block(target, bytes(content[:BLOCK_SIZE]))
        self.backups[max(key for key in self.backups if key[0] == f"{self.name}.{name}")].is_damaged = True
        target.run_admin("scrub", "start", "--wait", expected_status=None)
        target.run_admin("bad-block", "discard", "--accept-data-loss")

    def delete_bookmarks(self):
        for entry in run_json(self.cluster, "snapshot", "list", self.choose_volume()):
            if entry["state"] == "bookmark":
                self.cluster.run_admin("snapshot", "delete", f"{entry['volume']}/{entry['name']}")


EVENTS = [Site.restore_volume, Site.swap_names, Site.recreate_volume, Site.create_manual_snapshot, Site.fill_target,
          Site.damage_volume, Site.damage_backup, Site.delete_bookmarks, *[Site.kill_job] * 4]


def test_every_retained_backup_restores_after_nights_with_faults(start_cluster):
    generator = random.Random(int(os.environ.get("ECVOL_BACKUP_SEED", 1)))
    sites = [Site(name, start_cluster(disk_size="128MiB"), generator) for name in "abc"]
    for site, target in zip(sites, sites[1:] + sites[:1]):
        site.target = target
    events = itertools.chain.from_iterable(generator.sample(EVENTS, len(EVENTS)) for _ in itertools.count())
    for night in range(NIGHT_COUNT):
        for site in sites:
            if night > 0:
                site.write_volumes()
                event = next(events)
                print(f"night={night} site={site.name} event={event.__name__}")
                event(site)
            site.write_volumes()
            assert site.run_job() == 0
            site.delete_old_backups()
            for key in site.list_intact_backups():
                check_export(f"{site.target.cluster.uri}/{'/'.join(key)}", site.backups[key].volume.content)
        if night % 10 == 9 or night == NIGHT_COUNT - 1:
            for site in sites:
                site.restore_all_backups()
    for site in sites:
        assert len(run_json(site.cluster, "volume", "list")) == 6
        # The target sends the site's backups on.
        assert site.target.run_job() == 0
        second_site = site.target.target.cluster
        for name, volume in site.volumes.items():
            copy = run_json(second_site, "snapshot", "list", f"{site.target.name}.{site.name}.{name}")[-1]
            check_export(f"{second_site.uri}/{copy['volume']}/{copy['name']}", volume.content)
