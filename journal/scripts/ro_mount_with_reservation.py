"""A write-protected LUN must mount with -o ro. Usage: ./run THIS
Trigger: the LUN still has another host's registration. Controls: no reservations, or a clean unmount."""
from lib import *
for has_reservations,is_killed in((True,True),(True,True),(True,False),(False,True)):
    with Cluster('ro',reservations=has_reservations) as c:
        write_file(c.mount_node('a')+'/f',b'data')
        (c.kill_node if is_killed else c.unmount_node)('a')
        c.run_tool('fault','--initiator','r','--no-space')
        try: result=read_file(c.mount_node('r','ro')+'/f')
        except RuntimeError as error: result=str(error).splitlines()[-1]; c.nodes.pop('r')
        print(f'{has_reservations=} {is_killed=}:',result)
