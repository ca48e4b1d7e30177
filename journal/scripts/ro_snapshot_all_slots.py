from lib import *
import sys,fcntl,mmap,threading
v=sys.argv[1]
with Cluster('snapshot_'+v,size='128M',reservations=False) as c:
    a=c.mount_node('a');os.mkdir(a+'/d');E={}
    for i in range(50): E[f'd/{i}']=os.urandom(30000);write_file(f'{a}/d/{i}',E[f'd/{i}'])
    d=os.open(a+'/d/0',os.O_RDWR);fcntl.flock(d,fcntl.LOCK_EX);os.pwrite(d,b'unsynced',30000)
    u=os.open(a+'/d/1',os.O_RDWR);os.unlink(a+'/d/1');del E['d/1']
    write_file(a+'/d/new.tmp',b'new');E['d/new.tmp']=b'new'
    write_file(a+'/d/pub.tmp',b'pub');os.rename(a+'/d/pub.tmp',a+'/d/pub');E['d/pub']=b'pub'
    if v=='full':
        print(get_outcome(write_file,a+'/fill',b'f'*(128<<20)))
        for i in range(9999):
            if get_outcome(write_file,f'{a}/s{i}',b'x'*5000): break
        print(i,os.statvfs(a).f_bfree)
    c.kill_node('a');get_outcome(os.close,d);get_outcome(os.close,u)
    if v=='slots':
        for i in range(15): c.mount_node(f'n{i}');c.kill_node(f'n{i}')
        print(c.run_tool('status').stdout)
    name='a' if v=='samename' else 'r'
    c.run_tool('fault','--initiator',name,'--no-space');t=time.time()
    r=c.mount_node(name,'ro'+(',read_leases=on' if v=='leases' else ''));print('mounted',time.time()-t)
    print('names',{'d/'+x for x in os.listdir(r+'/d')}^set(E))
    for k,x in E.items():
        g=get_outcome(read_file,f'{r}/{k}')
        if g[:len(x)]!=x: print('BAD',k,g[:20])
    print('read',time.time()-t)
    d=os.open(r+'/d/0',os.O_RDONLY);print('flock',get_outcome(fcntl.flock,d,fcntl.LOCK_EX));os.close(d)
    for cmd in(['scan',r,'--summarize','0'],['trim',r],['locks',r+'/d'],['status',r,'--check'],['events',r],['scrub',r],['restore',r+'/d',c.directory+'/out']): x=run_command(B,*cmd);print(cmd[0],x[0],x[1][-200:],x[2][-250:])
    if v in('leases','plain'):
        d=os.open(r+'/d/5',os.O_RDONLY);m=mmap.mmap(d,30000,prot=mmap.PROT_READ);m[:4];os.pread(d,4,0)
        b=c.mount_node('b');write_file(b+'/d/5',b'changed'*5000)
        for s in(1,2,6,12):
            time.sleep(s);p=os.fork()
            if not p: os._exit(10 if m[:4]==E['d/5'][:4] else 11)
            print(s,'pread',get_outcome(os.pread,d,7,0),'fstat',get_outcome(lambda:os.fstat(d).st_size),'mapping (2560 = stale)',os.waitpid(p,0)[1])
        m.close();get_outcome(os.close,d)
    print(open(r+'.log').read()[-500:])
