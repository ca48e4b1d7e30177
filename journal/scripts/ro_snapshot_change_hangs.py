"""After a write-protected LUN changes, all reads must fail with EIO within a second.
Usage: ./run THIS changed|control"""
from lib import *
import sys,mmap
with Cluster('ro_'+sys.argv[1],size='128M',reservations=False) as c:
    write_file(c.mount_node('a')+'/f',b'old!'*9000); c.unmount_node('a')
    c.run_tool('fault','--initiator','r','--no-space'); r=c.mount_node('r','ro')
    d=os.open(r+'/f',os.O_RDONLY); m=mmap.mmap(d,0,prot=mmap.PROT_READ); m[:4]
    if sys.argv[1]=='changed': write_file(c.mount_node('b')+'/f',b'new!'*9000); c.unmount_node('b')
    calls={'pread':lambda:os.pread(d,4,0),'open_and_read':lambda:read_file(r+'/f')[:4],'stat':lambda:os.stat(r+'/f').st_size,'listdir':lambda:os.listdir(r),'statvfs':lambda:os.statvfs(r).f_bsize,'load':lambda:m[:4]}
    pending={}
    for delay in(1.2,7):
        time.sleep(delay)
        for name,call in calls.items():
            if not(pid:=os.fork()): print(delay,name,get_outcome(call)); os._exit(0)
            pending[pid]=(delay,name)
    time.sleep(20)
    for pid,name in list(pending.items()):
        result,status=os.waitpid(pid,os.WNOHANG)
        if not result: print(name,'STILL BLOCKED after 20 s'); os.kill(pid,9)
        elif status: print(name,'signal',status&127)
    c.kill_node('r')
